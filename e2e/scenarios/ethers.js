import { Contract, ContractFactory, Interface, JsonRpcProvider, keccak256, MaxUint256, NonceManager, Signature, Wallet, WebSocketProvider } from 'ethers'
import { built, essence, failure } from '../tools/tools.js'

// OpenZeppelin: a proxy's upgrade, a permit, decoded errors, and events over WebSocket.
export async function ethers({ url, key, note, after }) {
  const provider = new JsonRpcProvider(url)
  const socket = new WebSocketProvider(url.replace('http', 'ws'))
  after(() => Promise.all([provider.destroy(), socket.destroy()]))
  const wallet = new Wallet(key, provider)
  const signer = new NonceManager(wallet) // ethers caches a nonce for 250 ms: too long for anvil and Weft alike

  const sent = async (tx) => note(essence(await (await tx).wait()))
  const deploy = async ({ abi, bytecode }, ...args) => {
    const contract = await new ContractFactory(abi, bytecode, signer).deploy(...args)
    await sent(contract.deploymentTransaction())
    return contract
  }

  const second = built('BoxV2', 'Box')
  const proxy = await deploy(built('ERC1967Proxy'), await deploy(built('Box')), new Interface(second.abi).encodeFunctionData('initialize'))
  const box = new Contract(proxy.target, second.abi, signer)
  const heard = []
  let heardAll
  const hearing = new Promise((resolve) => (heardAll = resolve))
  await box.connect(socket).on('Stored', (value) => heard.push(value) === 2 && heardAll())

  const token = await deploy(built('Token'), 'T')
  await sent(box.store(21))
  note((await failure(box.store.staticCall(20))).reason)
  await sent(box.upgradeToAndCall(await deploy(second), '0x'))
  await sent(box.double())
  note(await box.value())
  await hearing
  note(heard)
  note((await box.queryFilter('Upgraded')).map((event) => event.args.implementation))

  const spender = box.target
  const fields = { owner: 'address', spender: 'address', value: 'uint256', nonce: 'uint256', deadline: 'uint256' }
  const permit = await wallet.signTypedData(
    { name: 'T', version: '1', chainId: 31337, verifyingContract: token.target },
    { Permit: Object.entries(fields).map(([name, type]) => ({ name, type })) },
    { owner: wallet.address, spender, value: 5, nonce: 0, deadline: MaxUint256 },
  )
  const { v, r, s } = Signature.from(permit)
  await sent(token.permit(wallet, spender, 5, MaxUint256, v, r, s))
  note(await token.allowance(wallet, spender))
  note((await failure(token.transfer.staticCall(spender, MaxUint256))).revert.name)

  // Without a NonceManager, a second equal payment may be the first one's bytes again. It must then fail, and not pass for made.
  const payer = new Wallet(keccak256(key), provider) // both chains must have the same accounts, or a group that is paused may host one
  const payee = new Wallet(keccak256(payer.privateKey)).address
  await (await signer.sendTransaction({ to: payer, value: 10n ** 18n })).wait()
  const pay = async () => (await payer.sendTransaction({ to: payee, value: 100n })).wait()
  await pay()
  const reported = await pay().then(() => 200n, () => 100n)
  note(await provider.getBalance(payee) === reported)
}
