# The chart dropped common settings, and mangled a tag of digits

An outside test found both. Helm's merge replaces lists, so a role with its own `env` lost the common one, and the API's template read none of those keys. A tag of 20270110 was printed as `2.027011e+07`.

The lists are now joined, and a role's item replaces a common one of its name. A tag that is a whole number is printed in digits. Any other number is refused, since `1.10` has lost its last digit before the chart sees it. A tag with a leading zero, or `1.0`, is still changed by YAML, and fails at the pull.

Test: `TestTheChartGivesEveryRoleTheCommonSettingsBesideItsOwn`.
