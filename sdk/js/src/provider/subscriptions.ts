import { formatQuantity, type Hex } from '../bytes.js';
import type { NuvolaClient } from '../client.js';
import { parseChoice } from '../network.js';
import { decodeHeader, type Header } from '../verify/header.js';
import { yieldToEventLoop } from '../verify/task.js';
import type { Method } from './methods.js';

/** Returns `eth_subscribe` and `eth_unsubscribe` for one provider. */
export function createSubscriptionMethods(client: NuvolaClient, emitResult: (data: { subscription: Hex; result: Header }) => void): [string, Method][] {
  const cancellers = new Map<unknown, () => void>();
  let subscriptionCount = 0;
  return Object.entries<Method>({
    eth_subscribe: (_, type) => {
      parseChoice('subscription type', type, ['newHeads']);
      const subscription = formatQuantity(++subscriptionCount);
      // Results wait for a later turn of the event loop, by which the caller has the ID.
      const returned = yieldToEventLoop();
      cancellers.set(subscription, client.subscribeHeads(({ header }) => void returned.then(() => {
        if (cancellers.has(subscription)) emitResult({ subscription, result: decodeHeader(header) });
      })));
      return subscription;
    },
    eth_unsubscribe: (_, subscription) => {
      cancellers.get(subscription)?.();
      return cancellers.delete(subscription);
    },
  });
}
