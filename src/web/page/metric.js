// Who makes the trips on show, when they start, and which roads they keep off.
import {byId} from './dom.js';

let profile = 'car';

/** @param {string} drawn */
export function useProfile(drawn) {
  profile = drawn;
}

const isHalfTyped = () => /** @type {HTMLInputElement} */ (byId('metric').querySelector('input')).validity.badInput;

/** The fields that a call needs for that. The time is by the browser's zone. Throws if it is only half typed. */
export function chosenMetric() {
  if (isHalfTyped()) throw new Error('Finish the time to leave at, or clear it.');
  const form = new FormData(/** @type {HTMLFormElement} */ (byId('metric')));
  const depart = String(form.get('depart'));
  const avoid = form.getAll('avoid');
  return {
    ...(profile !== 'car' && {profile}),
    ...(avoid.length > 0 && {avoid}),
    ...(depart !== '' && {departUnixMs: new Date(depart).getTime()}),
  };
}

/** @param {() => void} changed */
export function onMetricChange(changed) {
  byId('metric').addEventListener('change', changed);
  // To the browser, a half-typed time is no change from none.
  byId('metric').addEventListener('keyup', () => isHalfTyped() && changed());
  byId('metric').addEventListener('submit', (event) => event.preventDefault());
}
