// When the trips on show start, and which roads they keep off.
import {byId} from './dom.js';

/** The fields that a call needs for that. The time is by the browser's zone. */
export function chosenMetric() {
  const form = new FormData(/** @type {HTMLFormElement} */ (byId('metric')));
  const depart = String(form.get('depart'));
  const avoid = form.getAll('avoid');
  return {...(avoid.length > 0 && {avoid}), ...(depart !== '' && {departUnixMs: new Date(depart).getTime()})};
}

/** @param {() => void} changed */
export function onMetricChange(changed) {
  byId('metric').addEventListener('change', changed);
  byId('metric').addEventListener('submit', (event) => event.preventDefault());
}
