const { buildModule } = require('@nomicfoundation/hardhat-ignition/modules')

module.exports = buildModule('Upgrade', (m) => {
  const first = m.contract('Box')
  const proxy = m.contract('ERC1967Proxy', [first, m.encodeFunctionCall(first, 'initialize')])
  const box = m.contractAt('BoxV2', proxy, { id: 'Proxied' })
  const stored = m.call(box, 'store', [21])
  const second = m.contract('BoxV2', [], { after: [stored] })
  const upgraded = m.call(box, 'upgradeToAndCall', [second, '0x'])
  m.call(box, 'double', [], { after: [upgraded] })
  return { box }
})
