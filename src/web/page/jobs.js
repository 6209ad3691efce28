// The list of jobs. Choosing one shows its frames.
import { recall, remember } from './api.js';
import { bar, button, byId, fill, fillKeyed, make } from './dom.js';
import { count, duration } from './format.js';
import { showJob } from './frames.js';
import { onSearch, search } from './search.js';

const BAR_ORDER = ['succeeded', 'skipped', 'failed', 'killed', 'cancelled', 'running'];
let state = null;
let chosen = Number(recall('job'));

function choose(id) {
  chosen = id;
  remember('job', id);
  showJobs(state);
}

function cellsOf(job) {
  const { counts, tasks } = job;
  // A row that is not refreshed must not go on counting.
  job.seen ??= state.time;
  const status = job.paused && !job.finished ? 'paused' : job.state;
  return [
    make('span', 'name', make('bdi', '', job.name), ' ', make('span', 'note', `#${job.id} `, make('bdi', '', job.user ?? ''))),
    make('span', `note state ${status}`, status),
    bar(BAR_ORDER.map((name) => [name, counts[name] / tasks])),
    make('span', 'note', `${count(counts.succeeded + counts.skipped)} / ${count(tasks)}`),
    make('span', 'note', duration((job.finished || job.seen) - job.submitted)),
  ];
}

export function showJobs(news) {
  state = news;
  const jobs = search.found ?? state.jobs;
  chosen ||= (jobs.find((job) => job.state === 'running') ?? jobs[0])?.id;
  fill(byId('job-summary'), state.queue_answers ? `${count(state.unfinished_jobs)} unfinished in the cluster` : '');
  const rows = fillKeyed(byId('job-list'), jobs, (job) => job.id, ({ id }) => button(() => choose(id)));
  jobs.forEach((job, index) => {
    rows[index].ariaCurrent = job.id === chosen;
    fill(rows[index], ...cellsOf(job));
  });
  if (jobs.length === 0) {
    const text = state.queue_answers ? 'No jobs yet. Queue one with wick submit.' : 'The run service does not answer.';
    fill(byId('job-list'), make('p', 'empty', search.found ? search.whyEmpty : text));
  }
  if (chosen) showJob(chosen, state.queue_answers ? [...state.jobs, ...jobs].find((job) => job.id === chosen) : undefined);
}

onSearch(() => state && showJobs(state));
addEventListener('hashchange', () => {
  chosen = Number(recall('job'));
  if (state) showJobs(state);
});
