package directory

import (
	"cmp"
	"slices"
	"strings"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// ExpiryRule makes the cluster delete each row with Prefix once its commit timestamp is older than Age.
type ExpiryRule struct {
	Prefix string
	Age    time.Duration
}

// Code implements codec.Value.
func (r *ExpiryRule) Code(c *codec.Codec) {
	c.String(&r.Prefix)
	codec.Int(c, &r.Age)
}

// GetCutoff returns the commit timestamp below which rows have expired at now. The time that step skipped does not count.
func (r ExpiryRule) GetCutoff(now hlc.Timestamp, step hlc.Step) hlc.Timestamp {
	return subtractRetention(step.DiscountTime(now, r.Age), r.Age)
}

// GetExpiryAge returns the age of the rule with exactly that prefix, or zero.
func (d *Directory) GetExpiryAge(prefix string) time.Duration {
	for _, rule := range d.ExpiryRules {
		if rule.Prefix == prefix {
			return rule.Age
		}
	}
	return 0
}

// ReplaceExpiryRule returns a successor that has rule instead of any with its prefix. An Age of zero only removes that one.
func (d *Directory) ReplaceExpiryRule(rule ExpiryRule) (*Directory, *parakvv1.Error) {
	next := d.MakeSuccessor()
	next.ExpiryRules = slices.DeleteFunc(slices.Clone(d.ExpiryRules), func(other ExpiryRule) bool { return other.Prefix == rule.Prefix })
	if rule.Age == 0 {
		return next, nil
	}
	for _, other := range next.ExpiryRules {
		// The shorter age would win, although the operator may mean the longer prefix as an exception.
		if strings.HasPrefix(rule.Prefix, other.Prefix) || strings.HasPrefix(other.Prefix, rule.Prefix) {
			return nil, parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT,
				"prefix=%q overlaps the expiry rule with prefix=%q, but a key may have only one rule", rule.Prefix, other.Prefix)
		}
	}
	next.ExpiryRules = append(next.ExpiryRules, rule)
	slices.SortFunc(next.ExpiryRules, func(left, right ExpiryRule) int { return cmp.Compare(left.Prefix, right.Prefix) })
	return next, parakvv1.CheckLimit("expiry_rule_count", len(next.ExpiryRules), parakvv1.MaxExpiryRuleCount)
}
