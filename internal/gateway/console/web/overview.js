// The overview: one health report, and the last minutes of rate and latency.

const chartMs = 120_000;
const mostProblems = 4;
const mostLargeCells = 24;
let samples = [];

function showReport(report) {
  if (report.unixMs !== samples.at(-1)?.at) {
    samples.push({at: report.unixMs, rate: report.rate, p50: report.latency?.p50Ms, p99: report.latency?.p99Ms});
  }
  samples = samples.filter(sample => sample.at >= report.unixMs - chartMs);
  showProblems(report.problems ?? []);
  fill('head', report.leader ? [`position ${number(report.position)} · block `, blockLink(report.block), ` · rules ${report.versions.rules}`] : 'the end of the log is unknown');
  $('head').title = (report.versions.binaries ?? []).map(b => `${b.release} on ${b.nodes} nodes`).join('\n');
  if ($('overview').hidden) return;
  showFigures(report);
  showMap(report.groups.filter(g => g.state !== 'removed'));
  showWaiting(report);
  showLanes(report.lanes ?? []);
  showForerunners(report.forerunners ?? []);
  showRebuilds([...report.nodes, ...report.groups.flatMap(g => g.hosts)]);
  showMoves(report.moves ?? []);
  fill('nodes', report.nodes.map(n => pill(n.state, n.name + (n.name === report.leader ? ' · leads' : ''), n.why ?? n.state)));
  showHeats('contracts', report.contracts ?? []);
  showHeats('keys', report.keys ?? []);
  showTeams(report.teams ?? []);
  showLargest(report.largest ?? []);
  showLatest(report.latest ?? []);
}

// showLatest leaves out a method or a status that it can't load. It keeps its rows while the pointer or the focus is on them.
async function showLatest(sightings) {
  const isInUse = () => $('latest').matches(':hover, :focus-within');
  if (isInUse() || $('latest').ariaBusy === 'true') return;
  $('latest').ariaBusy = 'true';
  const rows = await Promise.all(sightings.map(async ({position, hash, groups}) => {
    const [tx, receipt, methods] = await Promise.all([rpc('eth_getTransactionByHash', hash), rpc('eth_getTransactionReceipt', hash), knownNames('methods')]).catch(() => []);
    return row(
      dim(number(position)), link('tx', hash), tx && el('span.clipped', {}, methodOf(tx, methods)),
      receipt && Number(receipt.status) === 0 && outcomePill(receipt), el('span.end'), groupTags(groups, 3));
  }));
  $('latest').ariaBusy = 'false';
  if (!isInUse()) fill('latest', rows.length > 0 ? rows : note('Nothing in the last second.'));
}

function showProblems(problems) {
  const state = problems.length === 0 ? 'ok' : problems[0].severe ? 'down' : 'degraded';
  $('verdict').className = `pill ${state}`;
  $('verdict').textContent = state === 'ok' ? 'healthy' : `${problems.length} problem${problems.length > 1 ? 's' : ''}`;
  fill('problems',
    problems.slice(0, mostProblems).map(p => el(p.severe ? 'li.down' : 'li.degraded', {}, p.text)),
    problems.length > mostProblems && el('li', {}, `and ${problems.length - mostProblems} more`));
}

function showFigures({rate, voidRate, inFlight, latency}) {
  const figure = (value, label, colour = 'text') => el('span', {}, el('b', {style: `--tone: var(--${colour})`}, value), label);
  fill('rate', figure(number(rate), 'tx/s', 'good'), figure(number(inFlight), 'in flight'), figure(number(voidRate), 'void/s'));
  fill('latency', figure(latency ? millis(latency.p50Ms) : '–', 'p50', 'good'), figure(latency ? millis(latency.p99Ms) : '–', 'p99', 'blue'));
  fill('rate-chart', chart({rate: 'good'}, number));
  fill('latency-chart', chart({p99: 'blue', p50: 'good'}, millis));
}

// chart draws the named fields of the samples, each in its colour.
function chart(series, label) {
  const highest = Math.max(1, ...samples.flatMap(sample => Object.keys(series).map(name => sample[name] ?? 0)));
  const unit = 10 ** Math.floor(Math.log10(highest));
  const top = unit * [1.5, 2, 3, 5, 8, 10, 15].find(step => step * unit >= highest * 1.15);
  const end = samples.at(-1).at, span = Math.max(30_000, end - samples[0].at);
  const lines = Object.entries(series).map(([name, colour]) => {
    const points = samples.filter(s => s[name] !== undefined).map(s => [100 - 100 * (end - s.at) / span, 100 - 100 * s[name] / top]);
    const style = `color: var(--${colour})`;
    return points.length > 0 && [
      el('polygon', {style, points: [[points[0][0], 100], ...points, [points.at(-1)[0], 100]].join(' ')}),
      el('polyline', {style, points: points.join(' ')}),
    ];
  });
  return [el('svg', {viewBox: '0 0 100 100', preserveAspectRatio: 'none', 'aria-hidden': true}, lines), el('span', {}, label(top))];
}

function showMap(groups) {
  const dense = groups.length > mostLargeCells;
  const busiest = Math.max(1, ...groups.map(g => g.rate));
  $('map').className = dense ? 'dense' : '';
  $('map').style = `--cell: ${groups.length > 120 ? 30 : dense ? 56 : groups.length > 12 ? 130 : 180}px`;
  fill('map', groups.map(g => el(`a.cell.${g.lacksLog ? 'degraded' : g.state}`, {
    href: `#group/${g.number}`,
    title: `Group ${g.number} is ${g.lacksLog ? 'without a log' : g.state}: ${number(g.rate)} entries/s, ${g.state === 'down' ? '' : `${g.lagMs} ms behind, `}${number(g.waiting)} waiting`,
    // A root, because one hot group would otherwise leave all the others dark.
    style: `--load: ${Math.sqrt(g.rate / busiest).toFixed(2)}`,
  }, dense ? String(g.number) : [
    el('div', {}, el('span', {}, `group ${g.number}`), g.hosts.map(host => el(`i.dot.${host.state}`, {title: `${host.name}: ${host.state}`}))),
    el('b', {}, g.lacksLog ? 'no log' : g.state === 'down' ? 'down' : [number(g.rate), el('small', {}, ' entries/s')]),
    el('small', {}, g.lacksLog ? 'no sequencer leads' : g.state === 'down' ? `${number(g.waiting)} waiting` : g.lagMs ? `${millis(g.lagMs)} behind` : 'keeping up'),
  ])));
}

function showWaiting({groups, waits, backlog}) {
  const holding = groups.filter(g => g.waiting > 0).sort((a, b) => b.waiting - a.waiting).slice(0, 6);
  fill('waiting',
    (waits ?? []).map(w => row(w.for, el('span.end'), el('span.row', {style: 'width: 40%'}, bar(w.count / waits[0].count), el('span.count', {}, number(w.count))))),
    holding.map(g => row(groupTag(g.number), bar(g.waiting / holding[0].waiting, g.state), el('span.count', {}, number(g.waiting)))),
    backlog > 0 && note(`${number(backlog)} have waited for over a second.`),
    holding.length + backlog === 0 && note('No transaction is held up.'));
}

function showLanes(lanes) {
  fill('lanes', lanes.length === 0 ? note('No lane is named.') : lanes.flatMap(lane => [
    row(lane.node, dim(lane.named ? `term ${lane.term}` : lane.families ? `shares ${number(lane.families)} of the functions` : 'standby'), bar(lane.busy, lane.busy >= 0.9 ? 'degraded' : 'ok'), el('span.count', {}, `${number(100 * lane.busy)}%`)),
    (lane.named || lane.families > 0) && note(`${number(lane.queued)} queued (${number(lane.queuedMs)} ms), ${number(lane.setAside)} set aside, ${number(lane.unfinished)} unfinished`),
  ]));
}

function showForerunners(forerunners) {
  fill('forerunners', forerunners.length === 0 ? note('No forerunner answers.') : forerunners.map(f =>
    row(f.node, dim(`${number(f.skipped)} skipped, ${number(f.late)} late`), el('span.end'), el('span.count', {}, number(f.ran)))));
}

function showRebuilds(nodes) {
  const rebuilding = nodes.filter(n => n.state === 'rebuilding');
  fill('rebuilds', rebuilding.length > 0 && el('h2.later', {}, 'Rebuilds'), rebuilding.flatMap(n =>
    [row(n.name, bar(n.progress, n.state), el('span.count', {}, `${Math.floor(100 * n.progress)}%`)), note(n.why)]));
}

function showMoves(moves) {
  fill('moves', moves.length > 0 && el('h2.later', {}, 'Moves'), moves.flatMap(m =>
    [row(el('span.mono', {title: m.range}, `${m.range.slice(0, 12)}…`), 'to', groupTag(m.to)), note(m.doing)]));
}

function showHeats(id, heats) {
  fill(id, heats.length === 0 ? note('Nothing in the last second.') : heats.map(heat => row(
    link('address', heat.address),
    groupTag(heat.group),
    heat.key && el('span.mono.dim', {title: heat.key}, heat.key.length > 8 ? `${heat.key.slice(0, 7)}…` : heat.key),
    el('span.end'),
    el('span.row', {style: `width: ${heat.key ? 28 : 45}%`}, bar(heat.rate / heats[0].rate), el('span.count', {}, number(heat.rate))))));
}

function showTeams(teams) {
  // A negative quota is no limit.
  const share = (used, quota, format) => el('span.row', {style: 'width: 30%', title: quota < 0 ? 'no quota' : `of ${format(quota)}`},
    quota < 0 ? el('span.end') : bar(Math.min(1, used / Math.max(1, quota)), used >= 0.9 * quota ? 'degraded' : 'ok'), el('span.count', {}, format(used)));
  const gas = n => `${(n / 1e6).toFixed(1)} Mgas/s`;
  fill('teams', teams.length === 0 ? note('With ?key=… in the URL, your own team shows here while it is among the busiest. "weft status" shows the others.') : teams.map(t => row(
    t.name,
    t.refusedRate > 0 && pill('degraded', `${number(t.refusedRate)} refused/s`),
    el('span.end'),
    share(t.gasPerSecond, t.quota.gasPerSecond, gas),
    share(t.total.stateBytes, t.quota.stateBytes, bytes))));
}

function showLargest(sizes) {
  fill('largest', sizes.length === 0 ? note('No contract is large.') : sizes.map(size => row(
    link('address', size.address),
    groupTag(size.group),
    el('span.end'),
    el('span.row', {style: 'width: 45%'}, bar(size.bytes / sizes[0].bytes), el('span.count', {}, bytes(size.bytes))))));
}
