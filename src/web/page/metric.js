// Who makes the trips on show, when they start, and which roads they keep off.
import {keepFormInAddress} from './address.js';
import {call, isNotFound} from './api.js';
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

/**
 * Calls under the chosen metric. A node treats an avoided road as a closed one, so where either could be the reason for
 * a moved point or a missing route, a second call that avoids nothing tells them apart.
 * @template {'Matrix' | 'Route' | 'Isochrone'} Method
 * @param {Method} method
 * @param {object} request
 * @returns {Promise<Replies[Method]>}
 */
export async function callUnderMetric(method, request) {
  const {avoid, ...avoidingNothing} = {...request, ...chosenMetric()};
  if (!avoid) return call(method, avoidingNothing);
  const names = [...byId('metric').querySelectorAll('label:has(:checked)')].map((label) => label.textContent);
  const reply = await call(method, {...avoidingNothing, avoid}).catch(async (problem) => {
    if (!isNotFound(problem)) throw problem;
    await call(method, avoidingNothing);
    throw new Error(`There is no route without ${names.join(' or ')}.`);
  });
  if (reply.moved?.length) {
    const {moved: closed = []} = await call(method, avoidingNothing);
    for (const point of reply.moved) {
      point.isAvoided = !closed.some(({side, index}) => side === point.side && index === point.index);
    }
  }
  return reply;
}

/** @param {string} name Such as `no-toll,2027-01-09T08:00Z`. The departure is put into the browser's zone. */
export function describeMetric(name) {
  const local = (/** @type {string} */ utc) =>
    new Date(utc).toLocaleString('en-GB', {dateStyle: 'medium', timeStyle: 'short'});
  return name.replaceAll(',', ', ').replace(/[\d-]+T[\d:]+Z/, (utc) => `traffic of ${local(utc)}`);
}

/** @param {() => void} changed */
export function onMetricChange(changed) {
  keepFormInAddress('metric');
  byId('metric').addEventListener('change', changed);
  // To the browser, a half-typed time is no change from none.
  byId('metric').addEventListener('keyup', () => isHalfTyped() && changed());
  byId('metric').addEventListener('submit', (event) => event.preventDefault());
}
