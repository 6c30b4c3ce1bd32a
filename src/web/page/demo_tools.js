// Orders for the demo's simulator. They leave the question on show, so that its answer can be seen to change.
import {call, isUnavailable, pause} from './api.js';
import {byId, messageOf, show, withdraw} from './dom.js';
import {lineFeature, toLonLat} from './geo.js';

const JAM_SECONDS = 300;
// Sent through each jam, since the street may have no others.
const JAM_CARS = 30;
// Enough to show as a backlog on a laptop.
const BURST_PROBES = 500_000;
// Somebody else may start or end a jam.
const LIST_EVERY_MS = 3000;
const BURST_NOTICE_MS = 15_000;
const JAM_NOTICE = 'The glowing road is jammed one way for 5 minutes. Kestrel learns of it only from drivers’ fixes, ' +
  'so cars are sent through it. Give it a minute.';
const BURST_NOTICE = `A crowd was told to upload ${BURST_PROBES.toLocaleString('en')} fixes. Watch the Cluster panel.`;

/**
 * @param {import('./map_view.js').MapView} view
 * @returns {Record<string, Tool>}
 */
export function demoTools(view) {
  let burstEnd = 0;
  let orders = 0;

  /** @param {NonNullable<Replies['Order']['jams']>} jams */
  function showJams(jams) {
    view.draw('jams', jams.map((running) => lineFeature(running.line.map(toLonLat))));
    byId('end-jams').hidden = jams.length === 0;
    if (jams.length === 0) withdraw(JAM_NOTICE);
  }

  /**
   * Every reply lists the jams that are running, whoever ordered them.
   * @param {string} line
   */
  async function order(line) {
    const {jams = []} = await call('Order', {line}).catch((problem) => {
      throw isUnavailable(problem) ? new Error('The simulator does not answer. Is it running?') : problem;
    });
    ++orders;
    showJams(jams);
  }

  // No jam glows while the simulator cannot say that it runs.
  async function followJams() {
    for (; ; await pause(LIST_EVERY_MS)) {
      if (document.hidden) continue;
      const ordersBefore = orders;
      const reply = await call('Jams').catch(() => undefined);
      if (orders === ordersBefore) showJams(reply?.jams ?? []);
    }
  }

  /** @param {LonLat} clicked */
  async function jam(clicked) {
    const road = view.roadAt(clicked);
    const heading = road?.heading === undefined ? '' : ` heading=${road.heading.toFixed(0)}`;
    await order(`jam ${road?.place ?? clicked}${heading} seconds=${JAM_SECONDS} cars=${JAM_CARS}`);
    show('notice', JAM_NOTICE);
  }

  async function endJams() {
    await order('clear');
    show('notice', 'The jams have ended. Speeds recover as drivers pass.');
  }

  /** @param {LonLat} place */
  async function burst(place) {
    await order(`burst ${place} probes=${BURST_PROBES}`);
    show('notice', BURST_NOTICE);
    clearTimeout(burstEnd);
    burstEnd = setTimeout(() => withdraw(BURST_NOTICE), BURST_NOTICE_MS);
  }

  byId('end-jams').onclick = () => endJams().catch((problem) => show('notice', messageOf(problem)));
  for (const choice of document.querySelectorAll('.demo')) choice.removeAttribute('hidden');
  followJams();
  return {
    jam: {hint: 'Click a road, or your route, to jam it.', click: jam},
    burst: {hint: 'Click where a stadium empties.', click: burst},
  };
}
