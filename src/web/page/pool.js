// Every node: servers as tiles, and the rest as cells. Blue is load; any other colour is a state, with a mark.
import { bar, byId, colour, fill, fillKeyed, keyItem, make } from './dom.js';
import { count, size, words } from './format.js';
import { Grid } from './grid.js';
import { explain } from './tip.js';

const MARKS = { down: '×', silent: '?', set_aside: '!', draining: '–' };
let state = { servers: [], processors: [], workstations: [] };

const isDimmed = (node) => !node.name.includes(byId('find').value.trim());
const share = ([used, all], format = count) => `${format(used)} of ${format(all)}`;

function loadColour([running, slots]) {
  if (running === 0) return colour('idle');
  return `color-mix(in oklab, ${colour('full')} ${Math.round(100 * Math.min(1, running / slots) ** 1.5)}%, ${colour('light')})`;
}

function cellOf(node) {
  const loaded = node.state === 'up' && node.load;
  return {
    fill: loaded ? loadColour(node.load) : colour(node.state),
    bright: loaded ? node.load[0] > 0.7 * node.load[1] : node.state !== 'up',
    label: node.name,
    mark: MARKS[node.state],
    dimmed: isDimmed(node),
  };
}

function describe(node, rows = {}) {
  return { title: node.name, rows: { State: words(node.state), ...rows, Address: node.address } };
}

const describeProcessor = (node) => describe(node, {
  'Slots busy': share(node.load),
  'Cores reserved': share(node.cores),
  'Memory reserved': share(node.memory, size),
  ...(node.gpus?.[1] ? { 'GPUs reserved': share(node.gpus) } : {}),
  Succeeded: count(node.succeeded),
  Failed: count(node.failed),
});

const diskRows = ({ disks }) => Object.fromEntries(
  disks.filter(({ path, trouble }) => disks.length > 1 || path !== '.' || trouble).map(
    ({ path, state: kind, trouble, used }) => [path, [words(kind), trouble || (used[1] && share(used, size))].filter(Boolean).join(', ')]));

const describeServer = (node) => describe(node, {
  Why: node.waiting_for,
  Leads: node.leads.join(', '),
  Calls: node.calls != null && `${count(node.calls)} a second`,
  'Disk used': node.disk_total && share([node.disk_total - node.disk_free, node.disk_total], size),
  ...diskRows(node),
  Version: node.version,
});

function gridOf(role, detail, height, largest) {
  const cell = (index) => cellOf(state[role][index]);
  return new Grid(byId(role), { height, largest, cell, describe: (index) => detail(state[role][index]) });
}

const processors = gridOf('processors', describeProcessor, 240, 56);
const workstations = gridOf('workstations', describe, 40, 14);

function showServers() {
  const tiles = fillKeyed(byId('servers'), state.servers, (server) => server.name, ({ name }) => {
    const tile = make('li');
    explain(tile, () => state.servers.filter((server) => server.name === name).map(describeServer)[0]);
    return tile;
  });
  const busiest = Math.max(100, ...state.servers.map((server) => server.calls));
  state.servers.forEach((server, index) => {
    const lacksDisk = server.state !== 'down' && server.disks.some((disk) => disk.trouble);
    tiles[index].className = `${lacksDisk ? 'lacks-disk' : server.state} ${isDimmed(server) ? 'dimmed' : ''}`;
    fill(tiles[index], make('div', 'cut', lacksDisk ? '! ' : '', server.name), bar([['accent', server.calls / busiest]]));
  });
}

function showKey() {
  const kindOf = (node) => (node.state !== 'up' ? node.state : !node.load[0] ? 'idle' : node.load[0] < node.load[1] ? 'light' : 'full');
  const kinds = Object.groupBy(state.processors, kindOf);
  fill(byId('pool-key'), ...['idle', 'light', 'full', ...Object.keys(MARKS)].filter((kind) => kinds[kind]).map(
    (kind) => keyItem(kind, `${count(kinds[kind].length)} ${kind === 'light' ? 'part full' : words(kind)}`)));
}

export function showPool(news = state) {
  state = news;
  fill(byId('pool-summary'), state.queue_answers
    ? `${share([state.figures.running, state.slots])} slots busy`
    : 'The run service does not answer');
  fill(byId('server-count'), count(state.servers.length));
  fill(byId('processor-count'), count(state.queue_answers ? state.processors.length : null));
  fill(byId('workstation-count'), count(state.workstations.length));
  byId('workstation-title').hidden = state.workstations.length === 0;
  showServers();
  showKey();
  processors.draw(state.processors.length);
  workstations.draw(state.workstations.length);
}

byId('find').addEventListener('input', () => showPool());
