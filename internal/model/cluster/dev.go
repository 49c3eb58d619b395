package cluster

import (
	"crypto/ecdsa"
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/sha512"
	_ "embed"
	"encoding/binary"
	"math/big"
	"strings"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
)

// What Ethereum's tools expect of a development network.
const (
	DevChainID  = 31337
	DevMnemonic = "test test test test test test test test test test test junk"
	DevEther    = 10_000 // in each funded account
)

// How long old state is kept unless the operator chooses: on a real network, and on a developer's.
const (
	DefaultRetentionSeconds = 600
	DevRetentionSeconds     = 24 * 3600
)

// Multicall3 is where tools look for that contract on every chain.
var Multicall3 = common.HexToAddress("0xcA11bde05977b3631167028862bE2a173976CA11")

//go:embed multicall/Multicall3.hex
var multicallCode string

// StandardGenesis has the contracts that tools take for granted: the CREATE2
// deployer and Multicall3. Neither has storage, so calls to them never conflict.
func StandardGenesis() map[common.Address]Account {
	return map[common.Address]Account{
		params.DeterministicFactoryAddress: {Nonce: 1, Code: params.DeterministicFactoryCode},
		Multicall3:                         {Nonce: 1, Code: common.FromHex(strings.TrimSpace(multicallCode))},
	}
}

// DevGenesis is StandardGenesis with the accounts of DevKeys funded.
func DevGenesis() map[common.Address]Account {
	genesis := StandardGenesis()
	for _, key := range DevKeys() {
		genesis[crypto.PubkeyToAddress(key.PublicKey)] = Account{Balance: Ether(DevEther)}
	}
	return genesis
}

// Ether returns a balance of that many ether.
func Ether(n int64) *hexutil.Big {
	return (*hexutil.Big)(new(big.Int).Mul(big.NewInt(n), big.NewInt(params.Ether)))
}

// DevKeys returns the first ten keys of DevMnemonic, at m/44'/60'/0'/0/i. Everybody knows them.
var DevKeys = sync.OnceValue(func() []*ecdsa.PrivateKey {
	seed, err := pbkdf2.Key(sha512.New, DevMnemonic, []byte("mnemonic"), 2048, 64)
	if err != nil {
		panic(err)
	}
	account := extendedKey(mac([]byte("Bitcoin seed"), seed))
	for _, index := range []uint32{hardened + 44, hardened + 60, hardened, 0} {
		account = account.child(index)
	}
	keys := make([]*ecdsa.PrivateKey, 10)
	for i := range keys {
		keys[i] = account.child(uint32(i)).private()
	}
	return keys
})

// An extendedKey is BIP 32's: a private key and then a chain code.
type extendedKey []byte

const hardened = 1 << 31

func (k extendedKey) private() *ecdsa.PrivateKey { return crypto.ToECDSAUnsafe(k[:32]) }

func (k extendedKey) child(index uint32) extendedKey {
	data := append([]byte{0}, k[:32]...)
	if index < hardened {
		data = crypto.CompressPubkey(&k.private().PublicKey)
	}
	child := mac(k[32:], binary.BigEndian.AppendUint32(data, index))
	sum := new(big.Int).Add(new(big.Int).SetBytes(child[:32]), new(big.Int).SetBytes(k[:32]))
	sum.Mod(sum, crypto.S256().Params().N).FillBytes(child[:32])
	return child
}

func mac(key, data []byte) []byte {
	h := hmac.New(sha512.New, key)
	h.Write(data)
	return h.Sum(nil)
}
