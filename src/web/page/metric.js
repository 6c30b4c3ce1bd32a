// When the trips on show start, and which roads they keep off.
import {byId} from './dom.js';

const isHalfTyped = () => /** @type {HTMLInputElement} */ (byId('metric').querySelector('input')).validity.badInput;

/** The fields that a call needs for that. The time is by the browser's zone. Throws if it is only half typed. */
export function chosenMetric() {
  if (isHalfTyped()) throw new Error('Finish the time to leave at, or clear it.');
  const form = new FormData(/** @type {HTMLFormElement} */ (byId('metric')));
  const depart = String(form.get('depart'));
  const avoid = form.getAll('avoid');
  return {...(avoid.length > 0 && {avoid}), ...(depart !== '' && {departUnixMs: new Date(depart).getTime()})};
}

/** @param {() => void} changed */
export function onMetricChange(changed) {
  byId('metric').addEventListener('change', changed);
  // To the browser, a half-typed time is no change from none.
  byId('metric').addEventListener('keyup', () => isHalfTyped() && changed());
  byId('metric').addEventListener('submit', (event) => event.preventDefault());
}
