// Orders for the demo's simulator. They leave the question on show, so that its answer can be seen to change.
import {call} from './api.js';
import {byId, messageOf, show} from './dom.js';
import {lineFeature, toLonLat} from './geo.js';

const JAM_SECONDS = 300;
// Enough to show as a backlog on a laptop.
const BURST_PROBES = 500_000;

/**
 * @param {import('./map_view.js').MapView} view
 * @returns {Record<string, Tool>}
 */
export function demoTools(view) {
  let nextEnd = 0;

  /**
   * Every reply lists the jams that are running, whoever ordered them.
   * @param {string} line
   */
  async function order(line, quiet = false) {
    const {jams = []} = await call('Order', {line}, {quiet});
    view.draw('jams', jams.map((running) => lineFeature(running.line.map(toLonLat))));
    byId('end-jams').hidden = jams.length === 0;
    clearTimeout(nextEnd);
    if (jams.length > 0) nextEnd = setTimeout(listJams, 1000 * (1 + Math.min(...jams.map(({leftS = 0}) => leftS))));
  }

  function listJams() {
    order('jams', true).catch(() => undefined);
  }

  /** @param {LonLat} clicked */
  async function jam(clicked) {
    const road = view.roadAt(clicked);
    const heading = road?.heading === undefined ? '' : ` heading=${road.heading.toFixed(0)}`;
    await order(`jam ${road?.place ?? clicked}${heading} seconds=${JAM_SECONDS}`);
    show('notice', 'The glowing road is jammed one way for 5 minutes. Kestrel learns of it only from drivers’ fixes.');
  }

  async function endJams() {
    await order('clear');
    show('notice', 'The jams have ended. Speeds recover as drivers pass.');
  }

  /** @param {LonLat} place */
  async function burst(place) {
    await order(`burst ${place} probes=${BURST_PROBES}`);
    show('notice', `A crowd is uploading ${BURST_PROBES.toLocaleString('en')} fixes at once. Watch the Cluster panel.`);
  }

  byId('end-jams').onclick = () => endJams().catch((problem) => show('notice', messageOf(problem)));
  for (const choice of document.querySelectorAll('.demo')) choice.removeAttribute('hidden');
  listJams();
  return {
    jam: {hint: 'Click a road, or your route, to jam it.', click: jam},
    burst: {hint: 'Click where a stadium empties.', click: burst},
  };
}
