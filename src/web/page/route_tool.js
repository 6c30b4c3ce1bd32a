import {call} from './api.js';
import {decodePolyline, lineFeature, pointFeature, toPoint} from './geo.js';
import * as units from './units.js';

/**
 * @param {import('./map_view.js').MapView} view
 * @param {import('./question.js').Question} question
 * @returns {Tool}
 */
export function routeTool(view, question) {
  /** @type {LonLat[]} */
  let stops = [];

  /** @param {LonLat[]} ends */
  async function ask(ends) {
    const {snapshot, durationMs = 0, distanceM = 0, polyline} = await call('Route', {points: ends.map(toPoint)});
    const draw = () => view.draw('route', [lineFeature(decodePolyline(polyline))]);
    return {snapshot, durationMs, detail: `for ${units.distance(distanceM)}`, draw};
  }

  return {
    hint: 'Click a start, and then a destination.',
    click(place) {
      const ends = (stops = stops.length === 1 ? [...stops, place] : [place]);
      view.draw('stops', ends.map((stop, index) => pointFeature(stop, {label: 'AB'[index], fill: '#ffb454'})));
      return question.set(ends.length === 2 ? () => ask(ends) : undefined);
    },
  };
}
