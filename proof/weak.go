package proof

import (
	"math/big"
	"slices"
)

var fieldPrime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

// Weak reports whether the key is a point of small order, such as all zeros, for which anybody can sign.
func (k Key) Weak() bool {
	k[len(k)-1] &= 0x7f // The sign of x does not change the order.
	slices.Reverse(k[:])
	y := new(big.Int).SetBytes(k[:])
	yy := y.Mod(y.Mul(y, y), fieldPrime)
	// Orders 1, 2 and 4 have y² = 1 or 0. Order 8 has x² = -y², which makes the curve's equation
	// 121665y⁴ - 243332y² + 121666 = 0.
	curve := new(big.Int).Mul(big.NewInt(121665), yy)
	curve.Mul(curve.Sub(curve, big.NewInt(243332)), yy).Add(curve, big.NewInt(121666))
	return yy.BitLen() <= 1 || curve.Mod(curve, fieldPrime).Sign() == 0
}
