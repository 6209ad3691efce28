// Searching all jobs by name, user and state. The server goes through a few thousand for each question.
import { ask, repeat } from './api.js';
import { byId } from './dom.js';

const PAGE = 100;
const FIELDS = { name: 'job-words', user: 'job-user', state: 'job-state' };

// `found` is null while nothing is being searched for.
export const search = { found: null, whyEmpty: '' };
let changed = () => {};
let wanted = PAGE;

export function onSearch(action) {
  changed = action;
}

const fields = () => Object.fromEntries(Object.entries(FIELDS).map(([key, id]) => [key, byId(id).value.trim()]));

// The rows that a new pass has not reached yet stay meanwhile.
const look = repeat(byId('jobs'), 2000, async (signal) => {
  if (!search.found) return;
  const filter = fields();
  if (filter.state === 'any') filter.state = '';
  const found = [];
  for (let before = 0, finished = false; !finished;) {
    const page = await ask('jobs', { ...filter, before }, signal);
    found.push(...page.jobs);
    before = page.next;
    finished = before === 0 || found.length >= wanted;
    search.found = [...found, ...search.found.filter((job) => !finished && job.id < before)];
    search.whyEmpty = finished ? 'No job matches.' : 'Searching…';
    if (finished) byId('more-jobs').hidden = before === 0;
    changed();
  }
}, (error) => {
  search.whyEmpty = error.message;
  changed();
});

function start() {
  const searching = Object.values(fields()).some(Boolean);
  Object.assign(search, { found: searching ? [] : null, whyEmpty: 'Searching…' });
  wanted = PAGE;
  byId('more-jobs').hidden = true;
  byId('job-list').scrollTop = 0;
  changed();
  look();
}

byId('job-search').addEventListener('input', start);
byId('more-jobs').addEventListener('click', () => {
  wanted = search.found.length + PAGE;
  look();
});
