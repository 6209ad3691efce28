// One job, with a cell for each task. Choosing a task shows its log.
import { ask, repeat } from './api.js';
import { byId, choice, colour, fill, fillKeyed, keyItem, make } from './dom.js';
import { count } from './format.js';
import { Grid } from './grid.js';
import { clearLog, showLog } from './log.js';

// In the order of `Progress` in run.proto.
const STATES = ['waiting', 'running', 'succeeded', 'failed', 'killed', 'skipped', 'cancelled'];
const MARKS = { failed: '×', killed: '×', skipped: '–' };

const MOST_FAILED_LISTED = 500;

let wanted = null;
let owner = '';
let listAgrees = false;
let job = null;
let task = null;
let following = true;
let readAt = 0;

const stateOf = (index) => STATES[job.states[index]];

function titleOf(index) {
  const [first, last] = [job.first[index], job.last[index]];
  if (!job.has_frames) return 'Output';
  return first === last ? `Frame ${first}` : `Frames ${first} to ${last}`;
}

function choose(index) {
  [task, following] = [index, false];
  draw();
}

const grid = new Grid(byId('frames'), {
  height: 130,
  largest: 30,
  choose,
  cell: (index) => ({
    fill: colour(stateOf(index)),
    bright: stateOf(index) !== 'waiting',
    label: job.has_frames && String(job.first[index]),
    mark: MARKS[stateOf(index)],
    chosen: index === task,
  }),
  describe: (index) => job && ({ title: titleOf(index), rows: { State: stateOf(index), Processor: job.nodes[index] } }),
});

byId('frames').addEventListener('keydown', (event) => {
  const step = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -grid.columns, ArrowDown: grid.columns }[event.key];
  if (!step || !job?.states[task + step]) return;
  event.preventDefault();
  choose(task + step);
});

// Until a task is chosen, the log is of one that is running, or else of one that failed.
function follow() {
  if (stateOf(task) === 'running') return;
  const firstIn = (name) => job.states.indexOf(STATES.indexOf(name));
  task = ['running', 'failed'].map(firstIn).find((index) => index >= 0) ?? task ?? 0;
}

function drawFailed() {
  const failed = [...job.states].map((_, index) => index).filter((index) => stateOf(index) === 'failed');
  const listed = job.has_frames ? failed.slice(0, MOST_FAILED_LISTED) : [];
  byId('failed').hidden = listed.length === 0;
  fill(byId('failed-title'), `${count(failed.length)} failed${failed.length > listed.length ? `, the first ${listed.length}` : ''}`);
  const label = (index) => [...new Set([job.first[index], job.last[index]])].join('–');
  fillKeyed(byId('failed-frames'), listed, (index) => `${job.id}.${index}`,
    (index) => choice(false, () => choose(index), label(index)))
    .forEach((element, at) => { element.ariaCurrent = listed[at] === task; });
}

function draw() {
  for (const id of ['job', 'frames-box']) byId(id).hidden = false;
  fill(byId('job-name'), job.name);
  fill(byId('job-why'), job.why);
  fill(byId('job-id'), `#${job.id} `, make('bdi', '', owner));
  drawFailed();
  fill(byId('job-key'), ...STATES.filter((name) => job.counts[name]).map(
    (name) => keyItem(name, `${count(job.counts[name])} ${name}`)));
  grid.draw(job.states.length);
  showLog(job.id, task, titleOf(task));
}

// A long job is read less often, which spares the run service. A finished one is read again only when its
// line in the list changes, as after `wick retry`.
function isFreshEnough() {
  const TASKS_PER_MILLISECOND = 10;
  const LONGEST_REST = 3000;
  if (byId('job').hidden || byId('job').classList.contains('stale')) return false;
  if (job.finished && listAgrees) return true;
  return performance.now() - readAt < Math.min(job.tasks / TASKS_PER_MILLISECOND, LONGEST_REST);
}

function drawNoJob() {
  job = null;
  byId('job').hidden = false;
  byId('job').classList.remove('stale');
  fill(byId('job-name'), `Job ${wanted}`);
  for (const id of ['job-id', 'job-key']) fill(byId(id));
  for (const id of ['frames-box', 'failed']) byId(id).hidden = true;
  clearLog();
}

const look = repeat(byId('job'), 2000, async (signal) => {
  if (!wanted || (job?.id === wanted && isFreshEnough())) return;
  const news = await ask('job', { id: wanted }, signal);
  if (news.id !== job?.id) [task, following] = [null, true];
  [job, readAt] = [news, performance.now()];
  if (following) follow();
  draw();
}, (error) => {
  if (job?.id !== wanted || error.status < 500) drawNoJob();
  fill(byId('job-why'), error.message);
});

export function showJob(id, summary) {
  const isNew = id !== wanted;
  wanted = id;
  if (summary || isNew) owner = summary?.user ?? '';
  if (isNew) byId('job').hidden = true;
  listAgrees = summary?.finished === job?.finished && JSON.stringify(summary?.counts) === JSON.stringify(job?.counts);
  if (isNew) look();
}
