// The page's address holds the question and every choice, so that a reload or a link to another node shows the same.
import {byId} from './dom.js';

/** @param {string} name */
export function keptInAddress(name) {
  return new URLSearchParams(location.search).getAll(name);
}

/**
 * @param {string} name
 * @param {string[]} values They replace those that the name had.
 */
export function keepInAddress(name, values) {
  const address = new URL(location.href);
  address.searchParams.delete(name);
  for (const value of values) address.searchParams.append(name, value);
  history.replaceState(null, '', address);
}

/** @param {Date} instant One that is not valid gives no text. */
function byOwnClock(instant) {
  return new Date(instant.getTime() - instant.getTimezoneOffset() * 60_000).toJSON()?.slice(0, 16) ?? '';
}

/**
 * Fills a form from the address, and from then on writes each change of it back.
 * @param {string} id
 */
export function keepFormInAddress(id) {
  const form = /** @type {HTMLFormElement} */ (byId(id));
  for (const input of form.querySelectorAll('input')) {
    const kept = keptInAddress(input.name);
    const isTime = input.type === 'datetime-local';
    if (isTime) input.value = byOwnClock(new Date(kept[0]));
    else if (kept.includes(input.value)) input.checked = true;
    input.onchange = () => {
      const values = new FormData(form).getAll(input.name).map(String).filter(Boolean);
      // A link may be opened in another time zone, so it holds the instant and not the clock's reading.
      keepInAddress(input.name, isTime ? values.map((local) => new Date(local).toJSON() ?? '') : values);
    };
  }
}
