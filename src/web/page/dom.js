// Everything that the page shows goes in as text, never as markup: road and node names come from others.

/** @param {string} id */
export function byId(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @param {string} tag
 * @param {string} className
 * @param {(Node | string)[]} children
 */
export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

/** Whether the screen is small, whichever way up it is held. page.css has the same bounds. */
export function isPhone() {
  return matchMedia('(width < 800px) or (height < 500px)').matches;
}

/** Whether the panels lie above and below the map, and not beside it. */
export function isUprightPhone() {
  return matchMedia('(width < 800px) and (height >= 500px)').matches;
}

/** @param {number} share From 0 to 1. */
export function bar(share) {
  const made = element('div', 'bar');
  made.style.width = `${100 * Math.min(share, 1)}%`;
  return made;
}

/**
 * Empty text hides the element.
 * @param {string} id
 * @param {string} text
 */
export function show(id, text) {
  byId(id).textContent = text;
  byId(id).hidden = text === '';
}

/** @param {string} notice It is taken down, unless another has replaced it. */
export function withdraw(notice) {
  if (byId('notice').textContent === notice) show('notice', '');
}

/**
 * Calls back with the value of a form's checked radio button, now and on each change.
 * @param {string} id
 * @param {(value: string) => void} chosen
 */
export function onChoice(id, chosen) {
  const report = () => chosen(/** @type {HTMLInputElement} */ (byId(id).querySelector(':checked')).value);
  byId(id).addEventListener('change', report);
  report();
}

/** @param {unknown} problem */
export function messageOf(problem) {
  return problem instanceof Error ? problem.message : String(problem);
}
