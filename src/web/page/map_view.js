// The map: its roads, and what is drawn over them.
import {keepFormInAddress, keepInAddress, keptInAddress} from './address.js';
import {fetchTile} from './api.js';
import {byId, element, isUprightPhone, onChoice} from './dom.js';
import {nearestOn, toLonLat} from './geo.js';
import * as maplibre from './maplibre-gl.mjs';
import {mapStyle, RAMP, STREET_ZOOM, TILE_SCHEME, VIEWS} from './style.js';

const FIRST_ZOOM = 13;
// Between a place that is brought into view, and the panels or the edge.
const MARGIN_PX = 24;
// A click so near to the route means the route.
const ON_ROUTE_PX = 12;
const NEAR_ROAD_PX = 5;
const TOOLTIP_GAP_PX = 14;
// A finger never moves off a road as a mouse does, so its tooltip goes after this time.
const TAPPED_TOOLTIP_MS = 3000;

maplibre.addProtocol(TILE_SCHEME, async ({url}, {signal}) =>
  ({data: await fetchTile(url.replace(`${TILE_SCHEME}://`, 'web/tiles/'), signal)}));

/** @param {GeoJSON.Feature} feature */
function linesOf({geometry}) {
  if (geometry.type === 'LineString') return [geometry.coordinates];
  return geometry.type === 'MultiLineString' ? geometry.coordinates : [];
}

/** Whether the user has moved the answer out of view. The address keeps that for a reload or a link. */
export function isPanned() {
  return keptInAddress('panned').length > 0;
}

export class MapView {
  /** @type {Record<string, GeoJSON.Feature[]>} */
  #drawn = {route: [], others: [], stops: [], drivers: []};
  /** @type {{x: number, y: number} | undefined} */
  #pointer;
  #tooltipEnd = 0;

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
    });
    this.map.on('mousemove', ({point}) => this.#describeRoadAt(point));
    this.map.on('mouseout', () => this.#describeRoadAt(undefined));
    this.map.on('touchend', () => {
      clearTimeout(this.#tooltipEnd);
      this.#tooltipEnd = setTimeout(() => this.#describeRoadAt(undefined), TAPPED_TOOLTIP_MS);
    });
    this.map.on('idle', () => this.#describeRoadAt(this.#pointer));
    this.map.on('moveend', () => this.#drawn.stops.length > 0 && this.#noteIfPanned());
    this.map.on('resize', () => isPanned() || this.reveal());
    this.map.getCanvas().style.cursor = 'crosshair';

    byId('ramp').style.background = `linear-gradient(to right, ${RAMP.map(([flow, colour]) => `${colour} ${flow}%`)})`;
    byId('whole-map').onclick = () => this.#fit([overview.southWest, overview.northEast].map(toLonLat));
    keepFormInAddress('views');
    this.ready = this.map.once('load').then(() => onChoice('views', (view) => this.#showView(view)));
  }

  /** @param {(place: LonLat) => void} clicked A double click calls it once. */
  onClick(clicked) {
    this.map.on('click', ({lngLat, originalEvent}) => originalEvent.detail > 1 || clicked(lngLat.wrap().toArray()));
  }

  /**
   * @param {'regions' | 'jams' | 'route' | 'others' | 'areas' | 'drivers' | 'stops'} source
   * @param {GeoJSON.Feature[]} features
   */
  draw(source, features) {
    this.#drawn[source] = features;
    /** @type {maplibre.GeoJSONSource} */ (this.map.getSource(source)).setData({type: 'FeatureCollection', features});
  }

  /** @param {GeoJSON.Feature[]} features As they were given to `draw`. */
  shows(features) {
    return Object.values(this.#drawn).includes(features);
  }

  /**
   * The place on the route or the road that a click means. It has a heading where the drawing shows a direction.
   * @param {LonLat} clicked
   * @returns {{place: LonLat, heading?: number} | undefined}
   */
  roadAt(clicked) {
    const pixel = this.map.project(clicked);
    const onRoute = nearestOn(this.#drawn.route.flatMap(linesOf), clicked);
    if (onRoute && this.map.project(onRoute.place).dist(pixel) <= ON_ROUTE_PX) return onRoute;
    const road = this.#roadUnder(pixel);
    const onRoad = road && nearestOn(linesOf(road), clicked);
    return onRoad && (this.map.getZoom() >= STREET_ZOOM ? onRoad : {place: onRoad.place});
  }

  /** Whether no panel or edge hides a stop, a part of a route or the best driver. */
  #hasAllInView(places = this.#placesOnShow()) {
    return places.every((place) => [-MARGIN_PX / 2, MARGIN_PX / 2].every((px) => {
      const {x, y} = this.map.project(place);
      return document.elementFromPoint(x + px, y + px) === this.map.getCanvas();
    }));
  }

  /**
   * Moves the map, if any of that is hidden, or one of these places.
   * @param {LonLat[]} more
   */
  reveal(...more) {
    const places = [...this.#placesOnShow(), ...more];
    if (!this.#hasAllInView(places)) this.#fit(places, this.map.getZoom());
    this.#noteIfPanned();
  }

  /** Does the same, unless the user has moved the answer out of view, or is pointing at the map. */
  keepInView() {
    if (!isPanned() && !this.#pointer && !this.map.isMoving()) this.reveal();
  }

  #placesOnShow() {
    const {stops, drivers, route, others} = this.#drawn;
    const marks = [...stops, ...drivers.slice(0, 1)].map(({geometry}) => /** @type {GeoJSON.Point} */ (geometry));
    const lines = [...route, ...others].flatMap(linesOf);
    return /** @type {LonLat[]} */ ([...marks.map(({coordinates}) => coordinates), ...lines.flat()]);
  }

  #noteIfPanned() {
    keepInAddress('panned', this.#hasAllInView() ? [] : ['1']);
  }

  /** Skips a turn while the map is moving or loading, so that a slow node or browser is never given a backlog. */
  refreshSpeeds() {
    if (!this.map.isMoving() && this.map.isSourceLoaded('speeds')) this.map.refreshTiles('speeds');
  }

  /** @param {LonLat[]} places They are put in the part of the map that the panels leave free. */
  #fit(places, maxZoom = this.map.getMaxZoom()) {
    const [calls, cluster, legend] = ['calls', 'cluster', 'legend'].map((id) => byId(id).getBoundingClientRect());
    const padding = {top: MARGIN_PX, right: MARGIN_PX, bottom: MARGIN_PX, left: MARGIN_PX};
    if (isUprightPhone()) {
      padding.top += Math.min(cluster.bottom, calls.top - 3 * MARGIN_PX);
      padding.bottom += innerHeight - calls.top;
    } else {
      padding.left += calls.right;
      // There is room to the left of the legend and the cluster, and between them. The larger is taken.
      const left = Math.min(cluster.left, legend.left);
      if ((left - calls.right) * innerHeight > (innerWidth - calls.right) * (cluster.top - legend.bottom)) {
        padding.right += innerWidth - left;
      } else {
        padding.top += legend.bottom;
        padding.bottom += innerHeight - cluster.top;
      }
    }
    const bounds = places.reduce((box, place) => box.extend(place), new maplibre.LngLatBounds());
    this.map.fitBounds(bounds, {padding, maxZoom, animate: false});
  }

  /** @param {string} chosen */
  #showView(chosen) {
    for (const [view, layers] of Object.entries(VIEWS)) {
      for (const id of layers) this.map.setLayoutProperty(id, 'visibility', view === chosen ? 'visible' : 'none');
    }
    byId('scale').hidden = chosen !== 'speeds';
  }

  /**
   * Looks ever further, since a query gives the topmost road first and not the nearest.
   * @param {{x: number, y: number}} point
   */
  #roadUnder({x, y}) {
    for (let px = 0.5; px <= NEAR_ROAD_PX; px += 0.5) {
      const road = this.map.queryRenderedFeatures([[x - px, y - px], [x + px, y + px]])
        .find((feature) => feature.sourceLayer === 'roads' && feature.layer.type === 'line');
      if (road) return road;
    }
    return undefined;
  }

  /** @param {{x: number, y: number} | undefined} point */
  #describeRoadAt(point) {
    this.#pointer = point;
    const road = point && !this.map.isMoving() ? this.#roadUnder(point) : undefined;
    const tooltip = byId('tooltip');
    tooltip.hidden = !road;
    if (!point || !road) return;
    const {name = '', ...numbers} = road.properties;
    tooltip.replaceChildren(element('strong', '', name), element('p', 'faint', describe(numbers)));
    tooltip.style.left = `${Math.min(point.x + TOOLTIP_GAP_PX, innerWidth - tooltip.offsetWidth)}px`;
    tooltip.style.top = `${Math.min(point.y + TOOLTIP_GAP_PX, innerHeight - tooltip.offsetHeight)}px`;
  }
}

/** @param {Record<string, number | undefined>} road A tile's properties. */
function describe({region, cell, junctions, flow, kmh, freeKmh}) {
  if (cell !== undefined) return `Region ${region}, cell ${cell} of ${junctions} junctions`;
  if (flow === undefined) return 'No speed is known';
  if (flow === 0) return 'Closed';
  return kmh === undefined ? `${flow}% of free flow` : `${kmh} km/h at the last news, ${freeKmh} in free flow`;
}
