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
  /** @type {Set<GeoJSON.Feature>} */
  const jams = new Set();

  function drawJams() {
    view.draw('jams', [...jams]);
    byId('end-jams').hidden = jams.size === 0;
  }

  /** @param {LonLat} place */
  async function jam(place) {
    const {line = []} = await call('Order', {line: `jam ${place} seconds=${JAM_SECONDS}`});
    const stretch = lineFeature(line.map(toLonLat));
    jams.add(stretch);
    setTimeout(() => jams.delete(stretch) && drawJams(), JAM_SECONDS * 1000);
    drawJams();
    show('notice', 'The glowing road is jammed one way for 5 minutes. Kestrel learns of it only from drivers’ fixes.');
  }

  async function endJams() {
    await call('Order', {line: 'clear'});
    jams.clear();
    drawJams();
    show('notice', 'The jams have ended. Speeds recover as drivers pass.');
  }

  /** @param {LonLat} place */
  async function burst(place) {
    await call('Order', {line: `burst ${place} probes=${BURST_PROBES}`});
    show('notice', `A crowd is uploading ${BURST_PROBES.toLocaleString('en')} fixes at once. Watch the backlog.`);
  }

  byId('end-jams').onclick = () => endJams().catch((problem) => show('notice', messageOf(problem)));
  for (const choice of document.querySelectorAll('.demo')) choice.removeAttribute('hidden');
  return {
    jam: {hint: 'Click near a main road to jam it.', click: jam},
    burst: {hint: 'Click where a stadium empties.', click: burst},
  };
}
