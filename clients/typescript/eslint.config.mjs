import typescriptEslint from "typescript-eslint";

export default typescriptEslint.config({ ignores: ["src/generated"] }, typescriptEslint.configs.recommendedTypeChecked, {
  languageOptions: { parserOptions: { projectService: true } },
});
