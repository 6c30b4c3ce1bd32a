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

/** As in page.css. */
export function isPhone() {
  return matchMedia('(width < 800px)').matches;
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

/**
 * Keeps a form's checked radio button in the page's address, so that a reload or a link has it too.
 * @param {string} id
 */
export function keepChoiceInAddress(id) {
  for (const input of byId(id).querySelectorAll('input')) {
    if (new URLSearchParams(location.search).get(input.name) === input.value) input.checked = true;
    input.onchange = () => {
      const address = new URL(location.href);
      address.searchParams.set(input.name, input.value);
      history.replaceState(null, '', address);
    };
  }
}

/** @param {unknown} problem */
export function messageOf(problem) {
  return problem instanceof Error ? problem.message : String(problem);
}
