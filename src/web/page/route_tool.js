import {isNotFound} from './api.js';
import {show} from './dom.js';
import {decodePolyline, lineFeature, pointFeature, toPoint} from './geo.js';
import {callUnderMetric} from './metric.js';
import {remarkOn} from './question.js';
import * as units from './units.js';

/**
 * @param {import('./map_view.js').MapView} view
 * @param {import('./question.js').Question} question
 * @returns {Tool}
 */
export function routeTool(view, question) {
  /** @type {LonLat[]} */
  let stops = [];
  /** @type {GeoJSON.Feature[]} */
  let marks = [];

  /** @param {LonLat[]} ends */
  async function ask(ends) {
    const reply = await callUnderMetric('Route', {points: ends.map(toPoint), alternatives: 2}).catch((problem) => {
      throw isNotFound(problem) ? new Error('No road joins these two places. Click nearer to a road.') : problem;
    });
    const {snapshot, durationMs = 0, distanceM = 0, polyline, alternatives = []} = reply;
    const remark = ['A', 'B'].map((name, at) => remarkOn(name, reply, ({index = 0}) => index === at)).join(' ').trim();
    const draw = () => {
      view.draw('route', [lineFeature(decodePolyline(polyline))]);
      view.draw('others', alternatives.map((other) => lineFeature(decodePolyline(other.polyline))));
      show('others', alternatives.map((other) =>
        `Or ${units.duration(other.durationMs ?? 0)} for ${units.distance(other.distanceM ?? 0)}.`).join(' '));
    };
    return {snapshot, durationMs, detail: `for ${units.distance(distanceM)}`, remark, draw};
  }

  return {
    hint: 'Click a start, and then a destination.',
    click(place) {
      // Another tool may have drawn its own stops since.
      const ends = (stops = stops.length === 1 && view.shows(marks) ? [...stops, place] : [place]);
      marks = ends.map((stop, index) => pointFeature(stop, {label: 'AB'[index], fill: '#ffb454'}));
      view.draw('stops', marks);
      return question.set('route', ends, ends.length === 2 ? () => ask(ends) : undefined);
    },
  };
}
