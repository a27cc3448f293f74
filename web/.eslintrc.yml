root: true
extends: eslint:recommended
env: { browser: true, es6: true }
parserOptions: { ecmaVersion: 2020 }
rules:
  eqeqeq: error
  no-var: error
  prefer-const: error
  # A page's scripts share one global scope, which only tsc sees whole.
  no-undef: off
  no-unused-vars: [error, { vars: local }]
