import assert from 'node:assert/strict';

/**
 * Runs `assertion`, which asserts the behavior that the open bug `issueId` violates. It resolves only if that throws an
 * AssertionError. Set-up belongs before the call, where its failure fails the test.
 */
export async function expectFailure(issueId: string, assertion: () => unknown): Promise<void> {
  try {
    await assertion();
  } catch (error) {
    if (error instanceof assert.AssertionError) return;
    throw error;
  }
  throw new Error(`known issue ${issueId} did not show: if it is fixed, remove expectFailure and its entry in docs/known-issues.md`);
}
