// The pages of one thing: a transaction, an address or a group. Each returns a list of sections.

const mostCalls = 500;
const mostClaims = 300;
const mostEvents = 300;
const mostWords = 32; // of an unknown event's data

const section = (width, title, ...children) => el(`section.${width}`, {}, el('h2', {}, title), ...children);
// live marks a page's sections as ones that change, so that it is loaded again and again.
const live = sections => Object.assign(sections, {isLive: true});
const heading = (...children) => el('h1', {}, ...children);
const facts = pairs => el('dl', {}, Object.entries(pairs).filter(([, value]) => value).map(([name, value]) => [el('dt', {}, name), el('dd', {}, value)]));

function units(amount, decimals) {
  const unit = 10n ** BigInt(decimals), fraction = (amount % unit).toString().padStart(decimals, '0').replace(/0+$/, '');
  return (amount / unit).toLocaleString('en-US') + (fraction && `.${fraction}`);
}

const ether = wei => `${units(BigInt(wei), 18)} ETH`;

async function transactionPage(hash) {
  const [tx, receipt] = await Promise.all([rpc('eth_getTransactionByHash', hash), rpc('eth_getTransactionReceipt', hash)]);
  if (!tx) {
    const block = await rpc('eth_getBlockByHash', hash, false);
    if (!block) throw new NotFound('No saved transaction has this hash, and no block.');
    return blockPage(block.number);
  }
  const isCommitted = receipt && Number(receipt.status) === 1;
  const summary = el('section', {},
    heading('Transaction', receipt ? outcomePill(receipt) : pill('void', 'not finished')),
    facts({
      'Hash': el('span.mono', {}, hash),
      'Waits for': !receipt && await holdUp(tx),
      'Position': receipt && [`${number(Number(receipt.position))}, in block `, blockLink(receipt.blockNumber)],
      'Time': receipt && tx.blockTimestamp && timeOf(tx.blockTimestamp),
      'From': [link('address', tx.from, tx.from), dim(` nonce ${Number(tx.nonce)}`)],
      'To': tx.to ? link('address', tx.to, tx.to) : !isCommitted && (receipt ? 'a deployment that has failed, and made no contract' : 'a deployment'),
      'Creates': !tx.to && isCommitted && link('address', receipt.contractAddress, receipt.contractAddress),
      'Value': BigInt(tx.value) > 0n && ether(tx.value),
      'Gas': receipt && `${number(Number(receipt.gasUsed))} of ${number(Number(tx.gas))}`,
      'Input': receipt && tx.input !== '0x' && el('details', {}, el('summary', {}, counted(tx.input.length / 2 - 1, 'byte')), el('span.mono', {}, tx.input)),
    }));
  if (!receipt) return live([summary]);
  return [
    summary,
    section('wide', ['Calls', el('span', {}, 'coloured by the group that holds the state')], later(() => callTree(hash))),
    section('third', 'Where its time went', later(() => timelines(hash)), el('h2.later', {}, 'Attempts'), later(() => attempts(hash))),
    el('section', {id: 'events'}, el('h2', {}, 'Events'), later(() => eventList(receipt.logs))),
  ];
}

// holdUp says what an unfinished transaction waits for, as far as the network's health shows that.
async function holdUp(tx) {
  const [{leader, groups}, own] = await Promise.all([request('console/health'), tx.to && rpc('weft_groupOf', tx.to)]);
  if (!leader) return 'the log: no sequencer leads';
  const late = groups.filter(g => ['down', 'lagging'].includes(g.state)), needed = late.find(g => g.number === own);
  if (needed) return [groupTag(own), `, which is ${needed.state}`];
  return late.length > 0 ? ['perhaps a group that is down or lags: ', groupTags(late.map(g => g.number))] : 'its turn, or its sender’s earlier nonces';
}

function wordAs(type, word) {
  if (type === 'address') return link('address', `0x${word.slice(-40)}`);
  if (type === 'bool') return String(BigInt(word) !== 0n);
  if (type.startsWith('int')) return BigInt.asIntN(256, BigInt(word)).toLocaleString('en-US');
  return type.startsWith('uint') ? BigInt(word).toLocaleString('en-US') : el('span.mono', {}, word);
}

// decodeEvent names a log's fields if it has the shape of a known event, and else numbers its topics and words.
function decodeEvent(log, known) {
  const words = (log.data.slice(2).match(/.{1,64}/g) ?? []).map(word => `0x${word}`);
  const topics = log.topics.slice(1);
  const fits = ({fields}) => fields.filter(f => f.indexed).length === topics.length && log.data.length === 2 + 64 * (fields.length - topics.length);
  const event = known[log.topics[0]]?.find(fits);
  if (event) return [event.name, event.fields.map(f => [f.name, wordAs(f.type, (f.indexed ? topics : words).shift())])];
  const raw = (name, list) => list.map((word, i) => [`${name} ${i}`, wordAs('bytes32', word)]);
  const rest = words.length > mostWords ? [['and', `${number(words.length - mostWords)} more words`]] : [];
  return ['unknown event', [...raw('topic', log.topics), ...raw('data', words.slice(0, mostWords)), ...rest]];
}

async function eventList(logs) {
  if (logs.length === 0) return note('It emitted none.');
  const known = await knownNames('events');
  const shown = logs.slice(0, mostEvents);
  const addresses = [...new Set(shown.map(log => log.address))];
  const groups = await Promise.all(addresses.map(address => rpc('weft_groupOf', address)));
  const list = shown.map(log => {
    const group = groups[addresses.indexOf(log.address)];
    const [name, fields] = decodeEvent(log, known);
    return el('div.event', {style: groupHue(group)}, row(
      groupTag(group), link('address', log.address), el('span.name', {}, name),
      fields.map(([field, value]) => el('span', {}, dim(`${field} `), value))));
  });
  return logs.length > mostEvents ? [...list, note(`and ${number(logs.length - mostEvents)} more events`)] : list;
}

// reasonOf says why a call has failed: in its own words, as a known error with its arguments, or else with the bytes that it returned.
function reasonOf({revertReason, error, output}, signatures) {
  if (revertReason || !output) return revertReason || error;
  const [name, ...types] = signatures[output.slice(0, 10)]?.match(/\w+/g) ?? [];
  if (name && output.length === 10 + 64 * types.length) {
    return [`${name}(`, types.map((type, i) => [i > 0 && ', ', wordAs(type, `0x${output.slice(10 + 64 * i, 74 + 64 * i)}`)]).flat(), ')'];
  }
  const mostDigits = 10 + 64 * mostWords;
  return [`${error}: `, el('span.mono', {}, output.length > mostDigits ? `${output.slice(0, mostDigits)}…` : output)];
}

async function callTree(hash) {
  const [root, methods] = await Promise.all([rpc('debug_traceTransaction', hash, {tracer: 'callTracer'}), knownNames('methods')]);
  const groups = new Map();
  let room = mostCalls;
  async function show(call) {
    room--;
    // Borrowed code runs on the caller's state.
    const home = ['DELEGATECALL', 'CALLCODE'].includes(call.type) ? call.from : call.to ?? call.from;
    if (!groups.has(home)) groups.set(home, rpc('weft_groupOf', home));
    const group = await groups.get(home);
    const selector = call.type.startsWith('CREATE') || call.input.length < 10 ? '' : call.input.slice(0, 10);
    const element = el('div.call', {style: groupHue(group)}, row(
      groupTag(group),
      call.to && link('address', call.to),
      el('span.name', {title: methods[selector] ?? ''}, methods[selector]?.split('(')[0] ?? selector),
      call.type !== 'CALL' && dim(call.type.toLowerCase()),
      BigInt(call.value ?? 0) > 0n && ether(call.value),
      call.error && el('span.failure', {}, reasonOf(call, methods)),
      el('span.end.dim', {}, `${number(Number(call.gasUsed))} gas`)));
    for (const inner of call.calls ?? []) {
      element.append(room > 0 ? await show(inner) : note('and more calls'));
      if (element.lastChild.tagName === 'P') break;
    }
    return element;
  }
  return show(root);
}

async function timelines(hash) {
  const found = await request(`console/timeline/${hash}`);
  if (found.length === 0) return note('No gateway remembers: each keeps only its latest transactions.');
  return found.map(({gateway, steps}) => {
    const names = [...new Set(steps.map(step => step.name))];
    const took = some => millis(some.reduce((sum, step) => sum + step.micros, 0) / 1000);
    return el('div', {},
      row(dim(`at ${gateway}`), el('b.end', {}, took(steps))),
      el('div.steps', {}, steps.map(step => el('i', {title: step.name, style: `flex: ${step.micros}; ${hue(names.indexOf(step.name))}`}))),
      names.map((name, i) => row(el('i.swatch', {style: hue(i)}), name, el('span.end', {}, took(steps.filter(step => step.name === name))))));
  });
}

async function attempts(hash) {
  const claim = c => row(
    groupTag(c.group, String(c.group)), link('address', c.address),
    el('span.mono.dim', {title: c.slot ?? ''}, c.slot ? `0x${BigInt(c.slot).toString(16)}`.replace(/(.{7}).{2,}/, '$1…') : c.kind),
    el('span.end', {}, c.write ? 'write' : dim('read')),
    c.writer && link('position', String(Number(c.writer)), `after ${Number(c.writer)}`));
  return (await rpc('weft_attempts', hash)).map(attempt => el('div', {},
    row(pill(attempt.verdict), `at ${number(Number(attempt.position))}`, el('span.end'), groupTags(attempt.groups)),
    el('details', {}, el('summary.dim', {}, counted(attempt.claims.length, 'claim')), attempt.claims.slice(0, mostClaims).map(claim))));
}

async function positionPage(position) {
  return transactionPage(await request(`console/position/${position}`));
}

async function addressPage(address) {
  const read = (method, show) => later(() => rpc(method, address, 'latest').then(show));
  return [el('section', {},
    heading('Address', groupTag(await rpc('weft_groupOf', address))),
    facts({
      'Address': el('span.mono', {}, address),
      'Balance': read('eth_getBalance', ether),
      'Nonce': read('eth_getTransactionCount', nonce => number(Number(nonce))),
      'Code': read('eth_getCode', code => code === '0x' ? 'none' : `${number(code.length / 2 - 1)} bytes`),
    })), ...listsOf(address)];
}

async function groupPage(name) {
  const g = (await request('console/health')).groups[Number(name)];
  if (!g || g.state === 'removed') throw new NotFound(`There is no group ${name}.`);
  const unknown = el('span.unknown', {}, 'unknown');
  return live([
    el('section', {}, heading(`Group ${g.number}`, g.lacksLog ? pill('degraded', 'no log') : pill(g.state)),
      facts({
        'Size': g.bytes > 0 ? bytes(g.bytes) : unknown, // only a host that is ready reports one
        'Load': `${number(g.rate)} entries a second`,
        'Lag': g.state === 'down' ? unknown.cloneNode(true) : `${g.lagMs} ms`,
        'Waiting for it': counted(g.waiting, 'transaction'),
      })),
    ...g.hosts.map(host => section('third', [host.name, pill(host.state)], facts({
      'Why': host.why,
      'Rebuilt': host.progress && row(bar(host.progress, host.state)),
      'Zone': host.zone,
      'Has run up to': host.position && number(host.position),
      'Memory': host.memoryMiB && `${number(host.memoryMiB)} MiB`,
      'Up for': host.uptimeS && `${number(host.uptimeS)} s`,
    }))),
  ]);
}
