export function findElement(id: string): HTMLElement {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with ID ${id}`);
  return element;
}

/** Strings among `children` become text nodes, so text from peers is never parsed as markup. */
export function createElement<Tag extends keyof HTMLElementTagNameMap>(tag: Tag, className: string, ...children: (Node | string)[]): HTMLElementTagNameMap[Tag] {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** Returns the children of a description list. */
export function createFields(fields: Record<string, Node | string>): HTMLElement[] {
  return Object.entries(fields)
    .flatMap(([name, value]) => [createElement('dt', '', name), createElement('dd', '', value)]);
}

/** Sets style properties to fractions of the parent's size. */
export function positionElement(element: HTMLElement, fractions: Record<string, number>): HTMLElement {
  for (const [property, fraction] of Object.entries(fractions)) element.style.setProperty(property, `${100 * fraction}%`);
  return element;
}

export function formatCount(count: number, singular: string, plural = `${singular}s`): string {
  return `${count.toLocaleString('en')} ${count === 1 ? singular : plural}`;
}
