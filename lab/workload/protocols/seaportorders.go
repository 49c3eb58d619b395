package protocols

import (
	"math"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

const (
	offerItemFields         = "(uint8 itemType,address token,uint256 identifierOrCriteria,uint256 startAmount,uint256 endAmount"
	offerItemDefinition     = "OfferItem" + offerItemFields + ")"
	considerationDefinition = "ConsiderationItem" + offerItemFields + ",address recipient)"

	marketFee, royalty = 0.025, 0.05
	weiPerDollar       = 1e5 // so that a payer's 0.001 ether lasts
)

var (
	seaportDomainType = crypto.Keccak256([]byte("EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)"))
	offerItemType     = crypto.Keccak256([]byte(offerItemDefinition))
	considerationType = crypto.Keccak256([]byte(considerationDefinition))
	orderType         = crypto.Keccak256([]byte("OrderComponents(address offerer,address zone,OfferItem[] offer,ConsiderationItem[] consideration," +
		"uint8 orderType,uint256 startTime,uint256 endTime,bytes32 zoneHash,uint256 salt,bytes32 conduitKey,uint256 counter)" +
		considerationDefinition + offerItemDefinition))

	orderExpiry = big.NewInt(math.MaxUint32)
)

// An order is a listing of one item, or a bid for several of a collection, whichever they are.
type order struct {
	collection   *collection
	signer, salt int
	currency     *token  // nil for native value
	dollars      float64 // for each item

	item    int  // of a listing
	falling bool // a listing's price falls to half by the time that it expires
	wanted  int  // by a bid; zero for a listing
}

// amount is a part of the price of one item, in the order's currency.
func (o *order) amount(part float64) *big.Int {
	if o.currency == nil {
		return whole(part * o.dollars * weiPerDollar)
	}
	return o.currency.worth(part * o.dollars)
}

// Seaport's kinds of item.
const (
	nativeItem    = 0
	erc20Item     = 1
	erc721Item    = 2
	anyERC721Item = 4
)

// Seaport's structures. The encoder takes the fields that a call needs, and ignores the others.
type (
	orderItem struct {
		ItemType                                     uint8
		Token, Recipient                             common.Address
		IdentifierOrCriteria, StartAmount, EndAmount *big.Int
	}
	orderParameters struct {
		Offerer, Zone                            common.Address
		Offer, Consideration                     []orderItem
		OrderType                                uint8 // one lets it be filled in parts
		StartTime, EndTime, Salt                 *big.Int
		ZoneHash, ConduitKey                     common.Hash
		Counter, TotalOriginalConsiderationItems *big.Int
	}
	advancedOrder struct {
		Parameters             orderParameters
		Numerator, Denominator *big.Int
		Signature, ExtraData   []byte
	}
	criteriaResolver struct {
		OrderIndex, Index, Identifier *big.Int
		Side                          uint8
		CriteriaProof                 []common.Hash
	}
	extraRecipient struct {
		Amount    *big.Int
		Recipient common.Address
	}
	basicOrder struct {
		ConsiderationToken, Offerer, Zone, OfferToken                              common.Address
		ConsiderationIdentifier, ConsiderationAmount, OfferIdentifier, OfferAmount *big.Int
		BasicOrderType                                                             uint8
		StartTime, EndTime, Salt, TotalOriginalAdditionalRecipients                *big.Int
		ZoneHash, OffererConduitKey, FulfillerConduitKey                           common.Hash
		AdditionalRecipients                                                       []extraRecipient
		Signature                                                                  []byte
	}
)

// parameters spells an order out. The last two things that it asks for are the marketplace's fee and the creator's royalty.
func (p *seaport) parameters(o *order) orderParameters {
	signer, count := p.address(o.signer), number(max(o.wanted, 1))
	payment := func(part float64, to common.Address) orderItem {
		amount := new(big.Int).Mul(o.amount(part), count)
		item := orderItem{ItemType: nativeItem, Recipient: to, IdentifierOrCriteria: zero, StartAmount: amount, EndAmount: amount}
		if o.currency != nil {
			item.ItemType, item.Token = erc20Item, o.currency.address
		}
		if o.falling {
			item.EndAmount = new(big.Int).Rsh(amount, 1)
		}
		return item
	}
	all := orderParameters{
		Offerer: signer, StartTime: zero, EndTime: orderExpiry, Salt: number(o.salt), ConduitKey: p.conduitKey,
		Counter: zero, TotalOriginalConsiderationItems: number(3),
	}
	offered := orderItem{erc721Item, o.collection.address, signer, number(o.item), count, count}
	asked := payment(1-marketFee-royalty, signer)
	if o.wanted > 0 {
		offered, asked = payment(1, signer), offered
		all.OrderType, asked.ItemType = 1, anyERC721Item
	}
	all.Offer, all.Consideration = []orderItem{offered}, []orderItem{asked, payment(marketFee, p.treasury), payment(royalty, o.collection.creator)}
	return all
}

// sign returns an order's parameters, and their EIP-712 signature.
func (p *seaport) sign(o *order) (orderParameters, []byte) {
	all := p.parameters(o)
	hashItems := func(kind []byte, items []orderItem, withRecipient bool) []byte {
		var hashes [][]byte
		for _, item := range items {
			words := [][]byte{kind, {item.ItemType}, item.Token[:], item.IdentifierOrCriteria.Bytes(), item.StartAmount.Bytes(), item.EndAmount.Bytes()}
			if withRecipient {
				words = append(words, item.Recipient[:])
			}
			hashes = append(hashes, hashWords(words...).Bytes())
		}
		return crypto.Keccak256(hashes...)
	}
	hash := hashWords(orderType, all.Offerer[:], nil, hashItems(offerItemType, all.Offer, false), hashItems(considerationType, all.Consideration, true),
		[]byte{all.OrderType}, nil, all.EndTime.Bytes(), nil, all.Salt.Bytes(), all.ConduitKey[:], nil)
	return all, p.keys.Sign(o.signer, crypto.Keccak256Hash([]byte{0x19, 1}, p.domain[:], hash[:]))
}

// advanced is an order as a call takes it that fills it for one item.
func (p *seaport) advanced(o *order) advancedOrder {
	all, signature := p.sign(o)
	return advancedOrder{Parameters: all, Numerator: number(1), Denominator: number(max(o.wanted, 1)), Signature: signature}
}

// basic is a listing in the short form, for which Seaport has a faster path.
func (p *seaport) basic(o *order) basicOrder {
	const nativeForERC721, erc20ForERC721 = 0, 8
	all, signature := p.sign(o)
	item, price := all.Offer[0], all.Consideration[0]
	basic := basicOrder{
		ConsiderationToken: price.Token, ConsiderationIdentifier: zero, ConsiderationAmount: price.StartAmount,
		Offerer: all.Offerer, OfferToken: item.Token, OfferIdentifier: item.IdentifierOrCriteria, OfferAmount: item.StartAmount,
		BasicOrderType: erc20ForERC721, StartTime: all.StartTime, EndTime: all.EndTime, Salt: all.Salt,
		OffererConduitKey: p.conduitKey, FulfillerConduitKey: p.conduitKey, TotalOriginalAdditionalRecipients: number(2), Signature: signature,
	}
	if o.currency == nil {
		basic.BasicOrderType = nativeForERC721
	}
	for _, fee := range all.Consideration[1:] {
		basic.AdditionalRecipients = append(basic.AdditionalRecipients, extraRecipient{fee.StartAmount, fee.Recipient})
	}
	return basic
}
