// The map: its roads, and what is drawn over them.
import {credentials} from './api.js';
import {byId, element, onChoice} from './dom.js';
import {toLonLat} from './geo.js';
import * as maplibre from './maplibre-gl.mjs';
import {mapStyle, RAMP, VIEWS} from './style.js';

const FIRST_ZOOM = 13;
// The width that the panel of calls covers.
const PANEL_PX = 330;

export class MapView {
  /** @param {Replies['Overview']} overview */
  constructor(overview) {
    this.map = new maplibre.Map({
      container: 'map',
      style: mapStyle(),
      center: toLonLat(overview.downtown),
      zoom: FIRST_ZOOM,
      maxZoom: 19,
      hash: true,
      maxPitch: 0,
      dragRotate: false,
      doubleClickZoom: false,
      attributionControl: false,
      transformRequest: (url) => ({url, headers: credentials()}),
    });
    this.map.on('mousemove', ({point}) => this.#describeRoadAt(point));
    this.map.on('mouseout', () => (byId('tooltip').hidden = true));
    this.map.getCanvas().style.cursor = 'crosshair';

    byId('ramp').style.background = `linear-gradient(to right, ${RAMP.map(([flow, colour]) => `${colour} ${flow}%`)})`;
    byId('whole-map').onclick = () =>
      this.map.fitBounds([toLonLat(overview.southWest), toLonLat(overview.northEast)], {
        padding: {top: 40, right: 40, bottom: 40, left: innerWidth > 3 * PANEL_PX ? PANEL_PX : 40},
        animate: false,
      });
    this.ready = this.map.once('load').then(() => onChoice('views', (view) => this.#showView(view)));
  }

  /** @param {(place: LonLat) => void} clicked */
  onClick(clicked) {
    this.map.on('click', ({lngLat}) => clicked(lngLat.wrap().toArray()));
  }

  /**
   * @param {'regions' | 'jams' | 'route' | 'drivers' | 'stops'} source
   * @param {GeoJSON.Feature[]} features
   */
  draw(source, features) {
    /** @type {maplibre.GeoJSONSource} */ (this.map.getSource(source)).setData({type: 'FeatureCollection', features});
  }

  /** Skips a turn while the map is moving or loading, so that a slow node or browser is never given a backlog. */
  refreshSpeeds() {
    if (!this.map.isMoving() && this.map.isSourceLoaded('speeds')) this.map.refreshTiles('speeds');
  }

  /** @param {string} chosen */
  #showView(chosen) {
    for (const [view, layers] of Object.entries(VIEWS)) {
      for (const id of layers) this.map.setLayoutProperty(id, 'visibility', view === chosen ? 'visible' : 'none');
    }
    byId('scale').hidden = chosen !== 'speeds';
  }

  /** @param {{x: number, y: number}} point */
  #describeRoadAt({x, y}) {
    const nearest = (/** @type {number} */ px) => this.map.queryRenderedFeatures([[x - px, y - px], [x + px, y + px]])
      .find((feature) => feature.sourceLayer === 'roads' && feature.layer.type === 'line');
    const road = this.map.isMoving() ? undefined : nearest(0.5) ?? nearest(5);
    const tooltip = byId('tooltip');
    tooltip.hidden = !road;
    if (!road) return;
    const {name = '', ...numbers} = road.properties;
    tooltip.replaceChildren(element('strong', '', name), element('p', 'faint', describe(numbers)));
    tooltip.style.left = `${x + 14}px`;
    tooltip.style.top = `${y + 14}px`;
  }
}

/** @param {Record<string, number | undefined>} road A tile's properties. */
function describe({region, cell, junctions, flow, kmh, freeKmh}) {
  if (cell !== undefined) return `Region ${region}, cell ${cell} of ${junctions} junctions`;
  if (flow === undefined) return 'No speed is known';
  if (flow === 0) return 'Closed';
  return kmh === undefined ? `${flow}% of free flow` : `${kmh} km/h now, ${freeKmh} in free flow`;
}
